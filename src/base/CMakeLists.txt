add_buftree_module(base Arrow::arrow_shared spdlog::spdlog PkgConfig::xxhash Threads::Threads)
