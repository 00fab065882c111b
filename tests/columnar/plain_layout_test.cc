#include "columnar/plain_layout.h"

#include "record/arrow_helpers.h"
#include "record/conversion.h"

namespace buftree {
namespace {

TEST(PlainLayoutTest, IgnoresTheViewsOfNullSlots) {
  constexpr int32_t kValueBytes = 1'000'000;
  const std::string json = "[\"" + std::string(kValueBytes, 'x') + "\", null]";
  const ArrayPointer expected = ParseArray(arrow::utf8(), json);
  for (const int32_t size : {64 - kValueBytes, INT32_MIN, INT32_MAX}) {
    const ArrayPointer views = ParseArray(arrow::utf8_view(), json);
    views->data()->GetMutableValues<arrow::BinaryViewType::c_type>(1)[1].ref.size = size;
    ASSERT_EQ(views->ValidateFull(), Status::OK());
    for (const auto& converted :
         {ConvertToPlainType(views), ConvertColumn(views, arrow::utf8(), "c")}) {
      ASSERT_EQ(converted.status(), Status::OK());
      EXPECT_TRUE((*converted)->Equals(expected));
      EXPECT_GE((*converted)->data()->buffers[2]->capacity(), kValueBytes);
    }
  }
}

}  // namespace
}  // namespace buftree
