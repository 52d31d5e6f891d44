// The load of `store.rs` on RocksDB, which has range deletions of its own.
//
// g++ -O2 -std=c++17 rocksdb.cc -lrocksdb -pthread && ./a.out FOLDER OBJECTS

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <cassert>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <map>
#include <random>
#include <thread>

using namespace rocksdb;
using Changes = std::map<std::string, std::string>;

std::mt19937_64 rng;

double seconds(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

double bytes_written() {
  std::ifstream counts("/proc/self/io");
  std::string name;
  double count;
  while (counts >> name >> count && name != "wchar:") {}
  return count;
}

std::string key(uint32_t object, const std::string& row) {
  uint64_t id = (object + 1ul) * 0x9e3779b97f4a7c15;
  char name[64];
  snprintf(name, sizeof name, "%04luolarkspur/cart/%016lx@nyc1", id % 20, id);
  return name + std::string(1, 0) + row;
}

void turn(Changes& changes, uint32_t object, int item) {
  changes[key(object, "h")] = changes[key(object, "ditem-" + std::to_string(item))] =
      std::string(24, rng());
}

int main(int, char** args) {
  uint32_t objects = atoi(args[2]);
  auto skewed = [&] { return uint32_t(pow(rng() / 0x1p64, 3) * objects); };
  BlockBasedTableOptions tables;
  tables.filter_policy.reset(NewBloomFilterPolicy(10));
  tables.block_cache = NewLRUCache(1 << 20);
  tables.block_restart_interval = 4;
  Options options;
  options.create_if_missing = options.level_compaction_dynamic_level_bytes = true;
  options.compression = kNoCompression;
  options.target_file_size_base = 4 << 20;
  options.table_factory.reset(NewBlockBasedTableFactory(tables));
  DB* db;
  assert(DB::Open(options, args[1], &db).ok());
  WriteOptions no_log;
  no_log.disableWAL = true;
  auto settle = [&] {
    assert(db->Flush({}).ok());
    for (uint64_t pending = 1, running = 1; pending + running > 0;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      db->GetIntProperty("rocksdb.compaction-pending", &pending);
      db->GetIntProperty("rocksdb.num-running-compactions", &running);
    }
  };
  auto write = [&](const Changes& changes) {
    WriteBatch batch;
    for (auto& [key, value] : changes) batch.Put(key, value);
    assert(db->Write(no_log, &batch).ok());
    settle();
  };
  auto mib = [&] {
    uint64_t bytes = 0;
    for (auto& file : std::filesystem::directory_iterator(args[1])) bytes += file.file_size();
    return bytes >> 20;
  };

  for (uint32_t first = 0; first < objects; first += 30000) {
    Changes changes;
    for (uint32_t object = first; object < std::min(objects, first + 30000); object++)
      for (int item = 0; item < 4; item++) turn(changes, object, item);
    write(changes);
  }
  std::vector<Changes> batches(24);
  double changed = 0;
  for (auto& changes : batches) {
    for (int n = 0; n < 30000; n++) turn(changes, skewed(), rng() % 4);
    for (auto& [key, value] : changes) changed += key.size() + value.size();
  }
  double cpu = seconds(CLOCK_PROCESS_CPUTIME_ID), written = bytes_written();
  for (auto& changes : batches) write(changes);
  printf("checkpoints: %.1f us of CPU a write, write amplification %.1f\n",
         (seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) / 0.72, (bytes_written() - written) / changed);

  std::string value;
  auto time = [&](const char* name, auto read) {
    double start = seconds();
    for (int n = 0; n < 100000; n++) assert(read(skewed()));
    printf("%s: %.1f us\n", name, (seconds() - start) * 10);
  };
  time("get", [&](auto it) { return db->Get({}, key(it, "h"), &value).ok(); });
  time("get of an absent row", [&](auto it) { return !db->Get({}, key(it, "k"), &value).ok(); });
  time("scan of an object", [&](auto it) {
    std::string end = key(it, "e");
    Slice bound = end;
    ReadOptions read;
    read.iterate_upper_bound = &bound;
    std::unique_ptr<Iterator> rows(db->NewIterator(read));
    int count = 0;
    for (rows->Seek(key(it, "d")); rows->Valid(); rows->Next()) count++;
    return count == 4;
  });

  std::string start = key(-1, "d"), end = key(-1, "e");
  auto before = mib();
  written = bytes_written();
  for (uint32_t first = 0; first < 10000000; first += 200000) {
    Changes changes;
    for (uint32_t n = first; n < first + 200000; n++) {
      uint32_t number = __builtin_bswap32(n);
      changes[start + std::string((char*)&number, 4)] = std::string(60, 1);
    }
    write(changes);
  }
  printf("a large object: %.0f MiB written, %lu MiB before it and %lu with it\n",
         (bytes_written() - written) / 0x1p20, before, mib());
  double began = seconds();
  assert(db->DeleteRange(no_log, db->DefaultColumnFamily(), start, end).ok());
  settle();
  printf("DeleteRange: %.3f s, %lu MiB left\n", seconds() - began, mib());
  Slice from = start, to = end;
  began = seconds();
  assert(DeleteFilesInRange(db, db->DefaultColumnFamily(), &from, &to, false).ok());
  assert(db->CompactRange({}, &from, &to).ok());
  printf("DeleteFilesInRange and CompactRange: %.3f s, %lu MiB left\n", seconds() - began, mib());
  delete db;
}
