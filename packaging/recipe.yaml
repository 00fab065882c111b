# The conda packages. scripts/make-packages builds the binary and the wheel first, and pins each
# host requirement to the version that the binary was linked with.
recipe:
  name: buftree-packages
  version: ${{ env.get("BUFTREE_VERSION") }}

source:
  path: ../build/packages/staging
  use_gitignore: false

outputs:
  - package:
      name: buftree
    build:
      script:
        - install -D buftree "$PREFIX/bin/buftree"
      dynamic_linking:
        # Fails if the binary needs a library that no requirement below provides.
        overlinking_behavior: error
    requirements:
      build:
        - ${{ compiler("cxx") }}
        - ${{ stdlib("c") }}
      host:
        - fmt
        - gperftools
        - isa-l
        - libabseil
        - libarrow
        - libarrow-compute
        - libarrow-flight
        - libgrpc
        - libnghttp2
        - libparquet
        - libprotobuf
        - lz4-c
        - openssl
        - prometheus-cpp
        - spdlog
        - xxhash
        - zstd
      run:
        - etcd ==${{ etcd }}
        # It has no run export.
        - ${{ pin_compatible("gperftools") }}
    about:
      summary: The servers and the command line of buftree, a distributed buffer tree

  - package:
      name: buftree-python
    build:
      noarch: python
      script:
        - python -m pip install --no-deps --no-index buftree-*.whl
    requirements:
      host:
        - python
        - pip
      run:
        - python >=3.11
        - pyarrow >=23
        - libarrow-flight
    about:
      summary: The Python client of buftree, a distributed buffer tree
