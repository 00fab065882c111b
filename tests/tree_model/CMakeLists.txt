# The sanitizers cannot follow the model's fibers.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  add_buftree_test(tree_model buftree_tree_model)
endif()
