package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.HelperProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.IORunnable;

/**
 * The process that serves the data directories of one cell, so that the agent's pauses do not stall them. Its requests are:
 *
 * <pre>
 * attach BACKING_DIRECTORY PID DESCRIPTOR PERMISSIONS USER_ID GROUP_ID    returns the index of the new disk
 * sync|hold|release INDEX
 * held INDEX                                                              returns whether a sync waits
 * drop INDEX                                                              returns the fields of a DiskLoss
 * </pre>
 */
public final class DiskServer {
    private final List<VolatileFileSystem> disks = new ArrayList<>();

    private DiskServer() {}

    public static void main(String[] arguments) throws IOException {
        // An error of the backing files must end the run as the lab's, and must not reach the engine as its own.
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        });
        HelperProcess.serveRequests(new DiskServer()::handleRequest);
    }

    private String handleRequest(String[] words) throws IOException {
        if (words[0].equals("attach")) {
            return attachDisk(words);
        }
        VolatileFileSystem disk = disks.get(Integer.parseInt(words[1]));
        switch (words[0]) {
            case "sync" -> disk.syncFileSystem();
            case "hold" -> disk.holdSyncs();
            case "release" -> disk.releaseSyncs();
            case "held" -> {
                return Boolean.toString(disk.hasHeldSync());
            }
            case "drop" -> {
                DiskLoss loss = disk.dropUnsyncedWrites();
                return loss.droppedBytes() + " " + loss.revertedFileCount();
            }
            default -> throw new IllegalArgumentException("unknown request " + words[0]);
        }
        return "";
    }

    private String attachDisk(String[] words) throws IOException {
        List<Integer> descriptors = new ArrayList<>();
        HelperProcess.copyDescriptors(Long.parseLong(words[2]), words[3], descriptors);
        VolatileFileSystem disk = new VolatileFileSystem(
                new FuseDevice(descriptors.getFirst()),
                new FileTree(
                        Path.of(HelperProcess.decodeWord(words[1])),
                        Integer.parseInt(words[4]),
                        Integer.parseInt(words[5]),
                        Integer.parseInt(words[6])));
        disks.add(disk);
        IORunnable task = disk::serveRequests;
        Thread.ofPlatform().daemon().start(task.asRunnable());
        return Integer.toString(disks.size() - 1);
    }
}
