#include "tree/version_resolver.h"

#include <string>

#include <gtest/gtest.h>

namespace buftree::tree {
namespace {

TEST(VersionResolverTest, OverwrittenVersionIsVisibleUpToTheStampOfTheNewerOne) {
  VersionResolver resolver;
  const Visibility tombstone = resolver.ResolveVersion({"a", "", 20, EntryKind::kDelete});
  EXPECT_FALSE(tombstone.IsOverwritten());
  EXPECT_TRUE(tombstone.IsVisibleFrom(UINT64_MAX));
  const Visibility record = resolver.ResolveVersion({"a", "value", 10});
  EXPECT_TRUE(record.IsOverwritten());
  EXPECT_TRUE(record.IsVisibleFrom(20));
  EXPECT_FALSE(record.IsVisibleFrom(21));
  EXPECT_FALSE(VersionResolver::PrecedesReader(20, 20));
  EXPECT_TRUE(VersionResolver::PrecedesReader(20, 21));
}

TEST(VersionResolverTest, DuplicateIsVisibleToNoReader) {
  VersionResolver resolver;
  for (const Stamp stamp : {5, 0}) {
    EXPECT_TRUE(resolver.ResolveVersion({"a", "value", stamp}).IsVisibleFrom(0));
    EXPECT_FALSE(resolver.ResolveVersion({"a", "value", stamp}).IsVisibleFrom(0));
  }
}

TEST(VersionResolverTest, KeysWithTheSamePrefixDoNotHideEachOther) {
  VersionResolver resolver;
  for (const size_t key_size : {4, 5, 30, 31}) {
    const std::string key(key_size, '\0');
    EXPECT_FALSE(resolver.ResolveVersion({key, "value", 1}).IsOverwritten());
    EXPECT_EQ(resolver.GetLastKey(), key);
  }
}

}  // namespace
}  // namespace buftree::tree
