// An LD_PRELOAD library that interrupts `buftree sort` at a chosen file.
//
// SIGNAL_AT_FILE: sends SIGTERM before a file whose path has that text is opened.
// DELAY_SIGNAL_THREAD: delays the thread that the signal handler wakes.
// FAIL_SYNC_AFTER_FILE: fails every fsync while that path exists.
//
// The sleeps provoke wrong orders. A correct `sort` passes whatever their length.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void SleepMilliseconds(long count) {
  struct timespec remaining = {count / 1000, count % 1000 * 1000000};
  while (nanosleep(&remaining, &remaining) != 0) continue;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const char* text = getenv("SIGNAL_AT_FILE");
  if (text != NULL && strstr(path, text) != NULL) {
    static atomic_flag has_signaled = ATOMIC_FLAG_INIT;
    // Unlike kill(), this returns only after the handler has run.
    if (!atomic_flag_test_and_set(&has_signaled)) raise(SIGTERM);
    SleepMilliseconds(300);
  }
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open64(const char* path, int flags, ...) __attribute__((alias("open")));

int sem_wait(sem_t* semaphore) {
  int (*const wait_for_semaphore)(sem_t*) = dlsym(RTLD_NEXT, "sem_wait");
  const int result = wait_for_semaphore(semaphore);
  if (result == 0 && getenv("DELAY_SIGNAL_THREAD") != NULL) SleepMilliseconds(4000);
  return result;
}

int fsync(int descriptor) {
  const char* path = getenv("FAIL_SYNC_AFTER_FILE");
  if (path == NULL || access(path, F_OK) != 0) return (int)syscall(SYS_fsync, descriptor);
  errno = EIO;
  return -1;
}

// Lets the other threads run between the cleanup and the exit.
void _Exit(int code) {
  SleepMilliseconds(1000);
  _exit(code);
}
