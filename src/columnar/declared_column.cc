#include "columnar/declared_column.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include <arrow/buffer.h>
#include <arrow/ipc/writer.h>
#include <arrow/type.h>
#include <arrow/util/base64.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/properties.h>
#include <parquet/schema.h>

#include "base/bytes.h"
#include "columnar/library_chunk_writer.h"
#include "columnar/plain_layout.h"

namespace buftree {
namespace {

using LogicalTypePointer = std::shared_ptr<const parquet::LogicalType>;
using parquet::schema::GroupNode;
using parquet::schema::Node;
using parquet::schema::NodePtr;
using parquet::schema::PrimitiveNode;

// Arrow's readers keep an extension type that they do not know, such as one of pandas, as these.
constexpr const char* kExtensionNameKey = "ARROW:extension:name";
constexpr const char* kExtensionMetadataKey = "ARROW:extension:metadata";

std::string GetMetadataValue(const arrow::Field& field, const char* key) {
  return field.HasMetadata() ? field.metadata()->Get(key).ValueOr("") : "";
}

bool IsImpliedByPlainType(const parquet::LogicalType& type) {
  if (type.is_time()) {
    return !static_cast<const parquet::TimeLogicalType&>(type).is_adjusted_to_utc();
  }
  return !type.is_UUID() && !type.is_JSON() && !type.is_BSON() && !type.is_enum() &&
         !type.is_interval() && !type.is_geometry() && !type.is_geography();
}

void AppendLeafTypes(const Node& node, std::vector<LogicalTypePointer>& types) {
  if (node.is_primitive()) {
    types.push_back(IsImpliedByPlainType(*node.logical_type()) ? nullptr : node.logical_type());
    return;
  }
  const auto& group = static_cast<const GroupNode&>(node);
  for (int index = 0; index < group.field_count(); ++index) {
    AppendLeafTypes(*group.field(index), types);
  }
}

Result<NodePtr> ConvertField(const std::shared_ptr<arrow::Field>& field,
                             const parquet::WriterProperties& properties) {
  NodePtr node;
  const Status status = parquet::arrow::FieldToNode(
      field, properties, *parquet::default_arrow_writer_properties(), &node);
  if (status.ok()) return node;
  return Status::Invalid("column '", field->name(), "' has the type ", field->type()->ToString(),
                         ", which Parquet cannot store");
}

// Consumes one of `types`, if there are any, for each leaf of `node`. Also widens long decimals.
NodePtr ReplaceLeafTypes(const NodePtr& node, std::span<const LogicalTypePointer>& types) {
  if (node->is_primitive()) {
    const auto& leaf = static_cast<const PrimitiveNode&>(*node);
    LogicalTypePointer type = leaf.logical_type();
    if (!types.empty()) {
      if (types.front() != nullptr) type = types.front();
      types = types.subspan(1);
    }
    int type_length = leaf.type_length();
    if (type->is_decimal() && leaf.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY) {
      type_length = arrow::DecimalType::DecimalSize(
          GetStoredPrecision(static_cast<const parquet::DecimalLogicalType&>(*type).precision()));
    }
    if (type == leaf.logical_type() && type_length == leaf.type_length()) return node;
    return PrimitiveNode::Make(leaf.name(), leaf.repetition(), type, leaf.physical_type(),
                               type_length, leaf.field_id());
  }
  const auto& group = static_cast<const GroupNode&>(*node);
  parquet::schema::NodeVector children;
  for (int index = 0; index < group.field_count(); ++index) {
    children.push_back(ReplaceLeafTypes(group.field(index), types));
  }
  return GroupNode::Make(group.name(), group.repetition(), children,
                         group.logical_type()->is_none() ? nullptr : group.logical_type(),
                         group.field_id());
}

}  // namespace

bool DeclaredColumn::HasAnnotations() const {
  return !leaf_types.empty() || !GetMetadataValue(*field, kExtensionNameKey).empty() ||
         !field->type()->Equals(GetPlainType(field->type()));
}

bool DeclaredColumn::HasEqualType(const DeclaredColumn& other) const {
  const auto has_equal_value = [&](const char* key) {
    return GetMetadataValue(*field, key) == GetMetadataValue(*other.field, key);
  };
  const auto are_equal = [](const LogicalTypePointer& first, const LogicalTypePointer& second) {
    return first == nullptr || second == nullptr ? first == second : first->Equals(*second);
  };
  // Only some writers add an Arrow extension type to a logical type such as UUID.
  const bool has_equal_arrow_type =
      leaf_types.empty() ? field->type()->Equals(other.field->type())
                         : GetPlainType(field->type())->Equals(GetPlainType(other.field->type()));
  return has_equal_arrow_type && std::ranges::equal(leaf_types, other.leaf_types, are_equal) &&
         has_equal_value(kExtensionNameKey) && has_equal_value(kExtensionMetadataKey);
}

bool DeclaredColumn::HasInterval() const {
  return std::ranges::any_of(
      leaf_types, [](const LogicalTypePointer& type) { return type && type->is_interval(); });
}

std::string DeclaredColumn::FormatType() const {
  std::string text = field->type()->ToString();
  if (const std::string name = GetMetadataValue(*field, kExtensionNameKey); !name.empty()) {
    text += " as " + name;
  }
  for (const LogicalTypePointer& type : leaf_types) {
    if (type != nullptr) text += " as " + type->ToString();
  }
  return text;
}

std::vector<DeclaredColumn> ListDeclaredColumns(const arrow::Schema& schema,
                                                const parquet::SchemaDescriptor* file_schema) {
  std::vector<DeclaredColumn> columns;
  for (int index = 0; index < schema.num_fields(); ++index) {
    const auto& field = schema.field(index);
    DeclaredColumn& column = columns.emplace_back(field->WithType(RemoveLayouts(field->type())));
    const Result<NodePtr> node =
        file_schema != nullptr ? file_schema->group_node()->field(index)
                               : ConvertField(column.field, *parquet::default_writer_properties());
    if (node.ok()) AppendLeafTypes(**node, column.leaf_types);
    if (std::ranges::all_of(column.leaf_types, std::logical_not())) column.leaf_types.clear();
  }
  return columns;
}

Status CheckFitsParquet(const std::shared_ptr<arrow::Field>& field) {
  return ConvertField(field, *parquet::default_writer_properties()).status();
}

Result<std::shared_ptr<parquet::SchemaDescriptor>> MakeParquetSchema(
    const arrow::Schema& plain_schema, const std::vector<DeclaredColumn>& columns,
    const parquet::WriterProperties& properties) try {
  parquet::schema::NodeVector nodes;
  for (int index = 0; index < plain_schema.num_fields(); ++index) {
    ARROW_ASSIGN_OR_RAISE(const NodePtr node, ConvertField(plain_schema.field(index), properties));
    std::span<const LogicalTypePointer> leaf_types;
    if (!columns.empty()) leaf_types = columns[index].leaf_types;
    nodes.push_back(ReplaceLeafTypes(node, leaf_types));
  }
  auto schema = std::make_shared<parquet::SchemaDescriptor>();
  schema->Init(GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  return schema;
} catch (const parquet::ParquetException& error) {
  return Status::Invalid(error.what());
}

Result<std::shared_ptr<const arrow::KeyValueMetadata>> SerializeDeclaredFields(
    const std::vector<DeclaredColumn>& columns) {
  if (columns.empty()) return nullptr;
  const arrow::Schema schema(columns | std::views::transform(&DeclaredColumn::field) |
                             std::ranges::to<std::vector>());
  ARROW_ASSIGN_OR_RAISE(const Bytes message, arrow::ipc::SerializeSchema(schema));
  return arrow::key_value_metadata({"ARROW:schema"},
                                   {arrow::util::base64_encode(ViewBytes(message))});
}

}  // namespace buftree
