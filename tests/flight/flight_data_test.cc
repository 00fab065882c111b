#include "flight/flight_data.h"

#include <random>

#include "flight/flight_fixture.h"
#include "record/batch_encoder.h"
#include "record/operation_rows.h"

namespace buftree {
namespace {

std::string JoinParts(const std::vector<Bytes>& parts) {
  std::string message;
  for (const Bytes& part : parts) message += ViewBytes(part);
  return message;
}

// Returns the number of operations in the messages of an upload.
Result<uint64_t> EncodeMessages(const std::vector<std::string>& messages) {
  const auto table =
      std::make_shared<TableSchema>(*TableSchema::Infer(*MakeNotes(0, 0)->schema(), {"id"}));
  IpcParser parser;
  BatchEncoder encoder(1, table);
  for (const std::string& message : messages) {
    const Bytes buffer = *MakeBytes(message)->CopySlice(0, std::ssize(message));
    ARROW_ASSIGN_OR_RAISE(const FlightData data, ParseFlightData(buffer));
    ARROW_ASSIGN_OR_RAISE(const auto rows, parser.ParseMessage(data));
    ARROW_RETURN_NOT_OK(ValidateBatchSchema(*table, *parser.GetSchema()));
    PackedOperations packed;
    for (int64_t row = 0; rows != nullptr && row < rows->num_rows();) {
      ARROW_ASSIGN_OR_RAISE(row, encoder.EncodeRows(*rows, row, packed));
    }
    CheckOk(ValidateEntries(packed.updates));
  }
  return encoder.GetOperationCount();
}

TEST(FlightDataTest, DamagedMessagesAreEncodedOrInvalid) {
  const auto rows = MakeNotes(0, 5, 3);
  const std::vector<std::string> messages = {JoinParts(*SerializeSchema(*rows->schema())),
                                             JoinParts(*SerializeRows(*rows, "{}"))};
  ASSERT_EQ(*EncodeMessages(messages), 5);
  EXPECT_TRUE(EncodeMessages({messages[1]}).status().IsInvalid());
  EXPECT_TRUE(EncodeMessages({messages[0], messages[0]}).status().IsInvalid());

  std::mt19937 random(1);
  for (int iteration = 0; iteration < 30'000; ++iteration) {
    std::vector<std::string> damaged = messages;
    std::string& message = damaged[random() % 2];
    for (size_t count = 1 + random() % 3; count > 0; --count) {
      message[random() % message.size()] = static_cast<char>(random() >> (random() % 32));
    }
    if (random() % 16 == 0) message.resize(random() % message.size());
    const Status status = EncodeMessages(damaged).status();
    ASSERT_TRUE(status.ok() || status.IsInvalid()) << status;
  }
}

}  // namespace
}  // namespace buftree
