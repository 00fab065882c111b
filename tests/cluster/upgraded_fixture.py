"""Writes the archives fixtures/upgraded-*: cluster-0.2.0 after a later release has opened it.

Their trees have extents of 0.2.0 with the checksums that the upgrade has stored, and their control
logs have entries of both versions. Add an archive as release_fixture.py describes.
"""

from local_cluster import LocalCluster, wait_until
from release_fixture import NODE_COUNT, extract_archive, write_archive


def _write_cluster(cluster: LocalCluster) -> None:
    extract_archive("cluster-0.2.0", cluster)
    sizes = {path: path.stat().st_size for path in cluster.directory.glob("node*/tree-manifest")}
    cluster.start(NODE_COUNT)
    log_paths = list(cluster.directory.glob("logs/node*"))
    # The snapshot that stores the checksums is smaller than the manifest that it replaces.
    wait_until(
        lambda: (
            all("storing their checksums" in path.read_text() for path in log_paths)
            and all(path.stat().st_size < size for path, size in sizes.items())
        ),
        lambda: [path.read_text() for path in log_paths],
    )
    cluster.stop()


if __name__ == "__main__":
    write_archive("upgraded", _write_cluster)
