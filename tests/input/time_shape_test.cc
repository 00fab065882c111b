#include "input/time_shape.h"

#include <gtest/gtest.h>

namespace buftree {
namespace {

TEST(TimeShapeTest, RecognizesDatesAndTimesWithoutASupportedSpelling) {
  for (const char* text : {"1/31/24",
                           "31.01.24",
                           "31-01-24 9:05",
                           "9-Jan-24",
                           "Jan-24",
                           "January 2024",
                           "9 Jan",
                           "Q1 2024",
                           "03/27",
                           "3/2027",
                           "9. Januar 2024",
                           "9 de enero de 2024",
                           "Di., 9. M\u00e4rz 2024, 9:05 Uhr",
                           "09JAN2024:09:05:00",
                           "09/Jan/2024:09:05:00 -0800",
                           "Tue Jan  9 09:05:00 2024",
                           "2024\u5e741\u67089\u65e5",
                           "9:05",
                           "9:05:00 p.m.",
                           "9 AM",
                           "2024-01-09 9 PM",
                           "9.1.2024 9.05.00",
                           "9:05 AM, Jan 9, 2024",
                           "9:05 1/9/2024"}) {
    EXPECT_EQ(FindTimeShape(text), TimeShape::kDateOrTime) << text;
  }
  for (const char* text :
       {"Jan 9, 2024 9:05:00 AM PST", "Tue Jan  9 09:05:00 CET 2024", "9:05 IST",
        "2024-01-09 09:05:00 America/New_York", "2024-01-09T09:05:00+01:00[Europe/Paris]"}) {
    EXPECT_EQ(FindTimeShape(text), TimeShape::kZoneName) << text;
  }
}

TEST(TimeShapeTest, IgnoresOtherText) {
  for (const char* text :
       {"", "May", "Shell 76", "10.0.0.1", "1.2.10", "00:11:22:33:44:55", "paid at 10:15",
        "INV-2024-01", "2024-01", "2024-01-09-0001", "555-12-3456", "40-47-84", "12 Oak 5531",
        "4000 1234 5678 9010", "AM123", "20240109T090500Z", "2001:db8::1"}) {
    EXPECT_EQ(FindTimeShape(text), TimeShape::kNone) << text;
  }
}

}  // namespace
}  // namespace buftree
