add_buftree_module(cluster buftree_client buftree_coordinator buftree_etcd buftree_flight
                   buftree_gateway buftree_node)
