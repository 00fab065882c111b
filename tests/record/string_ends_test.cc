#include "block/string_ends.h"

#include <string>
#include <string_view>

#include <gtest/gtest.h>

namespace buftree {
namespace {

// Returns the end of `storage`, whose other bytes are `padding`.
std::string_view StoreAfterPadding(const std::string& text, char padding, std::string& storage) {
  storage = std::string(StringEnds::kWidth, padding) + text;
  return std::string_view(storage).substr(StringEnds::kWidth);
}

TEST(StringEndsTest, ComparesAndCopiesEveryByteAndNoOther) {
  std::string text_storage;
  std::string other_storage;
  for (std::string text; text.size() <= 3 * StringEnds::kWidth;
       text.push_back(static_cast<char>(text.size()))) {
    const StringEnds ends(StoreAfterPadding(text, 'a', text_storage));
    const auto load_other = [&](const std::string& other) {
      return StringEnds(StoreAfterPadding(other, 'b', other_storage));
    };
    EXPECT_TRUE(ends == load_other(text));
    EXPECT_EQ(ends.ComputeHash(), load_other(text).ComputeHash());
    EXPECT_FALSE(ends == load_other('\0' + text));
    for (size_t index = 0; index < text.size(); ++index) {
      std::string other = text;
      other[index] = 'x';
      EXPECT_FALSE(ends == load_other(other)) << "size " << text.size() << ", index " << index;
    }
    std::string output(StringEnds::kWidth + text.size() + 1, '.');
    EXPECT_EQ(ends.CopyBackward(&output.back()), &output[StringEnds::kWidth]);
    EXPECT_EQ(output.substr(StringEnds::kWidth), text + '.');
  }
}

}  // namespace
}  // namespace buftree
