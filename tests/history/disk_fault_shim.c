// An LD_PRELOAD library that injects disk faults into a `buftree node` process. See disk_faults.py.
//
// - A read that covers a sector which starts with BAD_SECTOR_MARKER fails with EIO. As on a real
//   disk, the contents are lost, and the sector is readable again once it is overwritten.
// - While the file `<--dir>.hang` exists, reads, writes and syncs block.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kSectorBytes = 512, kPollMicroseconds = 10000 };

// Empty in every process but a node.
static char hang_path[PATH_MAX];

__attribute__((constructor)) static void ReadArguments(int argc, char** argv) {
  static const char kOption[] = "--dir=";
  if (argc < 2 || strcmp(argv[1], "node") != 0) return;
  for (int index = 2; index < argc; ++index) {
    if (strncmp(argv[index], kOption, strlen(kOption)) == 0) {
      snprintf(hang_path, sizeof(hang_path), "%s.hang", argv[index] + strlen(kOption));
    }
  }
}

static void WaitWhileHung(void) {
  if (access(hang_path, F_OK) != 0) return;
  fputs(BLOCKED_REQUEST_MESSAGE "\n", stderr);
  while (access(hang_path, F_OK) == 0) usleep(kPollMicroseconds);
}

static int HasBadSector(const char* data, ssize_t size, off64_t offset) {
  const ssize_t marker_size = strlen(BAD_SECTOR_MARKER);
  const ssize_t first_index = (kSectorBytes - offset % kSectorBytes) % kSectorBytes;
  for (ssize_t index = first_index; index + marker_size <= size; index += kSectorBytes) {
    if (memcmp(data + index, BAD_SECTOR_MARKER, marker_size) == 0) return 1;
  }
  return 0;
}

#define CALL_NEXT(function, ...) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

ssize_t pread64(int descriptor, void* data, size_t size, off64_t offset) {
  // The node's other reads are of /proc.
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) != 0) WaitWhileHung();
  const ssize_t read_size = CALL_NEXT(pread64, descriptor, data, size, offset);
  if (hang_path[0] != '\0' && HasBadSector(data, read_size, offset)) {
    fputs(READ_ERROR_MESSAGE "\n", stderr);
    errno = EIO;
    return -1;
  }
  return read_size;
}

ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  WaitWhileHung();
  return CALL_NEXT(pwrite64, descriptor, data, size, offset);
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  return pread64(descriptor, data, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return pwrite64(descriptor, data, size, offset);
}

int fsync(int descriptor) {
  WaitWhileHung();
  return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) {
  WaitWhileHung();
  return CALL_NEXT(fdatasync, descriptor);
}
