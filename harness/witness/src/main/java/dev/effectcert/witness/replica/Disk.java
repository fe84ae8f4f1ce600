package dev.effectcert.witness.replica;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.IOFunction;

/** One directory of files, with blocking calls. The simulation substitutes one that loses unsynced writes. */
public interface Disk {
    List<String> listFiles() throws IOException;

    /** Opens the file for writing. A file that this creates survives power loss only after {@link #syncDirectory}. */
    WritableFile openFile(String name) throws IOException;

    /** Reads {@code length} bytes, or fewer at the end of the file. A hole reads as zeros, a missing file as empty. */
    byte[] readBytes(String name, long offset, int length) throws IOException;

    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Applies {@code task} to each of {@code names}, perhaps concurrently, and returns the results in their order. */
    default <T> List<T> mapFiles(List<String> names, IOFunction<String, T> task) throws IOException {
        List<T> results = new ArrayList<>();
        for (String name : names) {
            results.add(task.apply(name));
        }
        return results;
    }

    interface WritableFile extends Closeable {
        long getSize() throws IOException;

        void writeBytes(long offset, byte[] bytes) throws IOException;

        void truncateFile(long size) throws IOException;

        void syncData() throws IOException;
    }
}
