#include "tree/storage/tree_nodes.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <string>
#include <utility>

namespace buftree::tree {
namespace {

constexpr size_t kSeeksPerSlice = 6;

// Returns the children that overlap [lower, upper).
template <typename Node>
std::span<Node> SelectChildren(Node& node, std::string_view lower, std::string_view upper) {
  const auto first = std::ranges::partition_point(
      node.children, [&](const TreeNode& child) { return child.range.upper <= lower; });
  return {first, std::partition_point(first, node.children.end(), [&](const TreeNode& child) {
            return child.range.lower < upper;
          })};
}

void VisitRange(const TreeNode& node, const KeyRange& range,
                const std::function<void(const TreeNode&)>& visit) {
  visit(node);
  for (const TreeNode& child : SelectChildren(node, range.lower, range.upper)) {
    VisitRange(child, range, visit);
  }
}

}  // namespace

void TreeNodes::Refresh(const KeyRange& range) {
  if (root_.IsLeafParent() && FindHorizonBoundary(root_.range)) {
    root_ = {.children = {std::move(root_)}};
  }
  RefreshNode(root_, range);
  while (root_.GetFanOut() > GetMaxFanOut(root_)) {
    TreeNode parent;
    parent.children = SplitNode(std::move(root_));
    root_ = std::move(parent);
  }
  while (root_.children.size() == 1) {
    TreeNode child = std::move(root_.children.front());
    child.buffer.append_range(root_.buffer);
    root_ = std::move(child);
    RefreshContents(root_);
  }
  ExtentSummary leaves;
  VisitNodes([&](const TreeNode& node) { leaves.Add(node.leaves); });
  leaf_bytes_per_entry_ =
      static_cast<double>(leaves.bytes) / std::max<uint64_t>(leaves.entry_count, 1);
}

// A pass pays for a partial request and a partial granule at each end of each slice. Leaf-parents
// therefore grow with the tree, so that a flush gives each of them several requests' worth.
size_t TreeNodes::GetMaxFanOut(const TreeNode& node) const {
  if (!node.IsLeafParent()) return limits_.max_fan_out;
  const size_t leaf_count = GetRun(runs_, kLeafRunId).extents().size();
  return std::clamp(leaf_count * kSeeksPerSlice * limits_.seek_bytes / limits_.update_bytes,
                    limits_.max_fan_out, limits_.leaf_parent_slice_count);
}

void TreeNodes::SplitAtHorizonSteps() {
  KeyRange range{.upper = ""};
  for (const RangeHorizon& step : horizon_.SelectSteps().subspan(1)) {
    if (range.lower < step.range.lower && step.range.lower < range.upper) continue;
    range = FindLeafParent(step.range.lower).range;
    if (range.lower != step.range.lower && FindHorizonBoundary(range)) Refresh(range);
  }
}

size_t TreeNodes::GetHeight() const {
  size_t height = 2;
  for (const TreeNode* node = &root_; !node->IsLeafParent(); node = node->children.data()) ++height;
  return height;
}

const TreeNode& TreeNodes::FindLeafParent(std::string_view key) const {
  const TreeNode* node = &root_;
  while (!node->IsLeafParent()) node = SelectChildren(*node, key, kEndKey).data();
  return *node;
}

std::vector<RunId> TreeNodes::CollectRunIds(const KeyRange& range) const {
  std::vector<RunId> ids;
  VisitRange(root_, range, [&](const TreeNode& node) {
    ids.append_range(node.buffer | std::views::transform(&Slice::run_id));
  });
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void TreeNodes::VisitNodes(const std::function<void(const TreeNode&)>& visit) const {
  VisitRange(root_, {}, visit);
}

ExtentSummary TreeNodes::Summarize(const Run& run, const KeyRange& range) const {
  if (damaged_ranges_.IsEmpty()) return run.Summarize(range);
  return run.Summarize(RangeSet(range).Subtract(damaged_ranges_));
}

void TreeNodes::AddSlice(TreeNode& node, RunId id) {
  const Run& run = GetRun(runs_, id);
  const std::span<const ExtentPtr> extents = run.Select(node.range);
  if (extents.empty() || std::ranges::contains(node.buffer, id, &Slice::run_id)) return;
  const ExtentSummary summary = Summarize(run, node.range);
  const uint64_t weight =
      std::max(summary.bytes, static_cast<uint64_t>(summary.entry_count * leaf_bytes_per_entry_));
  // A slice descends if each child's part is worth a request. Smaller slices stay until a merge
  // has combined them.
  const std::span<TreeNode> children =
      SelectChildren(node, extents.front()->range().lower, extents.back()->range().upper);
  if (children.empty() || (children.size() > 2 && weight < children.size() * limits_.seek_bytes)) {
    node.buffer.push_back({id, summary, weight});
    return;
  }
  for (TreeNode& child : children) AddSlice(child, id);
}

void TreeNodes::RefreshNode(TreeNode& node, const KeyRange& range) {
  for (TreeNode& child : SelectChildren(node, range.lower, range.upper)) RefreshNode(child, range);
  SplitAtBoundaries(node, range);
  FuseUnderfullChildren(node);
  SplitOverfullChildren(node);
  RefreshContents(node);
}

void TreeNodes::RefreshContents(TreeNode& node) {
  for (const Slice& slice : std::exchange(node.buffer, {})) AddSlice(node, slice.run_id);
  if (!node.IsLeafParent()) return;
  const Run& leaf_run = GetRun(runs_, kLeafRunId);
  const std::span<const ExtentPtr> leaves = leaf_run.Select(node.range);
  node.leaves = Summarize(leaf_run, node.range);
  node.leaf_count = 0;
  node.max_obsolete_stamp = 0;
  std::string_view previous_upper;
  for (const ExtentPtr& leaf : leaves) {
    // Extents that share a key cannot be separated, so they count as one leaf.
    if (leaf->range().lower >= previous_upper) ++node.leaf_count;
    previous_upper = leaf->range().upper;
    if (leaf->summary().obsolete_count == 0) continue;
    node.max_obsolete_stamp = std::max(node.max_obsolete_stamp, leaf->summary().max_stamp);
  }
}

// If a fused node is overfull, the split that follows makes this a share.
void TreeNodes::FuseUnderfullChildren(TreeNode& parent) {
  std::vector<TreeNode>& children = parent.children;
  for (size_t index = 0; index + 1 < children.size();) {
    TreeNode& left = children[index];
    TreeNode& right = children[index + 1];
    const KeyRange range{left.range.lower, right.range.upper};
    if (std::min(left.GetFanOut(), right.GetFanOut()) >= limits_.min_fan_out ||
        (left.IsLeafParent() &&
         (FindSweepBoundary(range) == right.range.lower || FindHorizonBoundary(range)))) {
      ++index;
      continue;
    }
    left.range.upper = std::move(right.range.upper);
    left.buffer.append_range(right.buffer);
    left.children.append_range(right.children | std::views::as_rvalue);
    children.erase(children.begin() + static_cast<ptrdiff_t>(index) + 1);
    FuseUnderfullChildren(left);
    SplitOverfullChildren(left);
    RefreshContents(left);
  }
}

void TreeNodes::SplitOverfullChildren(TreeNode& parent) {
  const auto is_overfull = [this](const TreeNode& node) {
    return node.GetFanOut() > GetMaxFanOut(node);
  };
  if (std::ranges::none_of(parent.children, is_overfull)) return;
  for (TreeNode& child : std::exchange(parent.children, {})) {
    if (is_overfull(child)) {
      parent.children.append_range(SplitNode(std::move(child)) | std::views::as_rvalue);
    } else {
      parent.children.push_back(std::move(child));
    }
  }
}

// Returns the first bound of a swept range that has enough leaves of `range` on either side.
std::optional<std::string> TreeNodes::FindSweepBoundary(const KeyRange& range) const {
  const Run& leaves = GetRun(runs_, kLeafRunId);
  for (const KeyRange& swept : swept_ranges_.Intersect(RangeSet(range))) {
    for (const std::string& key : {swept.lower, swept.upper}) {
      if (std::min(leaves.Select(range.lower, key).size(),
                   leaves.Select(key, range.upper).size()) >= limits_.min_separated_leaf_count) {
        return key;
      }
    }
  }
  return std::nullopt;
}

// Returns a bound of the first step that has stored keys and is not the lowest one in `range`.
std::optional<std::string> TreeNodes::FindHorizonBoundary(const KeyRange& range) const {
  const Stamp min_stamp = horizon_.GetMinStamp(range);
  for (const RangeHorizon& step : horizon_.SelectSteps(range)) {
    if (step.stamp == min_stamp) continue;
    const KeyRange part = step.range.Intersect(range);
    if (std::ranges::any_of(runs_ | std::views::values,
                            [&](const Run& run) { return !run.Select(part).empty(); })) {
      return part.lower != range.lower ? part.lower : part.upper;
    }
  }
  return std::nullopt;
}

void TreeNodes::SplitAtBoundaries(TreeNode& parent, const KeyRange& range) {
  std::vector<TreeNode>& children = parent.children;
  for (auto child = children.begin(); child != children.end(); ++child) {
    if (!child->IsLeafParent() || child->range.Intersect(range).IsEmpty()) continue;
    std::optional<std::string> key = FindHorizonBoundary(child->range);
    if (!key) key = FindSweepBoundary(child->range);
    if (!key) continue;
    TreeNode left{.range = {std::exchange(child->range.lower, *key), *key},
                  .buffer = child->buffer};
    RefreshContents(left);
    RefreshContents(*child);
    child = children.insert(child, std::move(left));
  }
}

std::vector<TreeNode> TreeNodes::SplitNode(TreeNode node) {
  std::vector<std::string> lower_keys;
  lower_keys.reserve(node.GetFanOut() + 1);
  for (const TreeNode& child : node.children) lower_keys.push_back(child.range.lower);
  if (node.IsLeafParent()) {
    std::string_view previous_upper;
    for (const ExtentPtr& leaf : GetRun(runs_, kLeafRunId).Select(node.range)) {
      if (leaf->range().lower >= previous_upper) lower_keys.push_back(leaf->range().lower);
      previous_upper = leaf->range().upper;
    }
  }
  const size_t count = lower_keys.size();
  lower_keys.front() = node.range.lower;
  lower_keys.push_back(node.range.upper);
  std::vector<TreeNode> parts(std::max<size_t>(1, count / (GetMaxFanOut(node) / 2)));
  for (size_t index = 0; index < parts.size(); ++index) {
    const size_t begin = index * count / parts.size();
    const size_t end = (index + 1) * count / parts.size();
    TreeNode& part = parts[index];
    part = {.range = {lower_keys[begin], lower_keys[end]}, .buffer = node.buffer};
    if (!node.IsLeafParent()) {
      part.children.append_range(std::span(node.children).subspan(begin, end - begin) |
                                 std::views::as_rvalue);
    }
    RefreshContents(part);
  }
  return parts;
}

}  // namespace buftree::tree
