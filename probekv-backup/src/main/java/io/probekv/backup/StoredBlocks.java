package io.probekv.backup;

import java.io.IOException;
import java.util.List;

/** Consecutive blocks of a backup that are read together: one block of a file, or one object. */
interface StoredBlocks {
  /** Throws unless they are intact. */
  List<BackupBlock> readBlocks() throws IOException;
}
