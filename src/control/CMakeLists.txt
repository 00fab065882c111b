add_buftree_module(control buftree_net buftree_log buftree_record)
set_source_files_properties(process_report.cc PROPERTIES COMPILE_DEFINITIONS
                            BUFTREE_VERSION="${PROJECT_VERSION}")
