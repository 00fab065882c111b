# Merges at the write cap
