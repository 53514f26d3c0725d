// Keeps a handle on the mount busy until stdin ends:
//
//   atsfs-busy-reader DESCRIPTOR OFFSET BYTES
//
// Each thread reads that place until its first error.
#include "tests/history/clients/busy_reader.h"

#include <array>
#include <cstdio>
#include <string>
#include <thread>

int main(int count, char** arguments) {
  constexpr size_t threads = 24, largest_read = 4096;
  if (count != 4) return 2;
  int file = std::stoi(arguments[1]);
  size_t offset = std::stoul(arguments[2]), bytes = std::stoul(arguments[3]);
  if (bytes > largest_read) return 2;
  atsfs::UnchangingPlace place;
  std::array<std::jthread, threads> readers;
  for (std::jthread& reader : readers) {
    reader = std::jthread([&](std::stop_token stop) {
      alignas(largest_read) std::array<uint8_t, largest_read> buffer;
      while (!stop.stop_requested()) {
        buffer.fill(0xee);
        ssize_t got = pread(file, buffer.data(), bytes, offset);
        if (got < 0) return;
        place.compare(std::span(buffer).first(got));
      }
    });
  }
  std::getchar();
  for (std::jthread& reader : readers) reader.request_stop();
}
