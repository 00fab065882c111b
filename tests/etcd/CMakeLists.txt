add_buftree_test(etcd buftree_etcd)
