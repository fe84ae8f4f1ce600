package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.effectcert.supervisor.disk.DiskLoss;
import dev.effectcert.supervisor.disk.VolatileDisks;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VolatileDisksTest extends SandboxFixture {
    private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    private VolatileDisks disks;
    private boolean isMounted;

    @BeforeEach
    void startServer() throws IOException {
        disks = new VolatileDisks(failure::complete);
        assumeTrue(Files.isWritable(Path.of("/dev/fuse")), "this user cannot open /dev/fuse");
    }

    @AfterEach
    void stopServer() {
        disks.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepOnlyTheSyncedWrites(boolean usesSandbox) throws Exception {
        if (usesSandbox) {
            openSandbox("{}");
        }
        mountDisk();
        runScript("cd $DATA; printf before >early");
        disks.syncWrites();
        assertThat(runScript("""
                cd $DATA
                printf 12 >appended; sync appended; printf 345 >>appended
                printf old >replaced; sync replaced; printf newer >replaced
                printf lost >created; sync .
                cat early appended replaced created
                """)).isEqualTo("before12345newerlost");

        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(3 + 5 + 4, 0));

        assertThat(runScript("cd $DATA; for name in $(ls -A); do echo $name=$(<$name); done"))
                .isEqualTo("appended=12\ncreated=\nearly=before\nreplaced=old\n");
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({
        "oflag=dsync, 4096",
        "oflag=sync, 4096",
        "conv=fdatasync, 4096",
        "'oflag=direct,dsync', 4096",
        "oflag=direct, 0"
    })
    void shouldHonorEachWayOfSyncing(String option, int expectedSize) throws Exception {
        mountDisk();
        runScript("touch $DATA/file; sync $DATA");
        assertThat(runScript("dd if=/dev/zero of=$DATA/file bs=4096 count=1 " + option + " && echo written"))
                .isEqualTo("written\n");

        assertThat(disks.dropUnsyncedWrites(NODE)).isPresent();

        assertThat(runScript("stat -c %s $DATA/file")).isEqualTo(expectedSize + "\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mapping.force()",
                "new ProcessBuilder(\"sync\", \"-f\", System.getenv(\"DATA\")).start().waitFor()"
            })
    void shouldKeepOnlyTheSyncedWritesToAMapping(String syncStatement) throws Exception {
        Path program = Files.writeString(createDirectory("build").resolve("Map.java"), """
                void main() throws Exception {
                    var file = new RandomAccessFile(System.getenv("DATA") + "/file", "rw");
                    var mapping = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 2);
                    mapping.put("ab".getBytes());
                    %s;
                    mapping.put(1, (byte) 'c');
                    Runtime.getRuntime().halt(0);
                }
                """.formatted(syncStatement));
        mountDisk();
        assertThat(runScript("%s/bin/java %s; cat $DATA/file".formatted(System.getProperty("java.home"), program)))
                .isEqualTo("ac");

        assertThat(disks.dropUnsyncedWrites(NODE)).isPresent();

        assertThat(runScript("cat $DATA/file")).isEqualTo("ab");
    }

    @ParameterizedTest
    @CsvSource({"sync --file-system $DATA/file, false", "sync --file-system $DATA/file, true", "sync, false"})
    void shouldKeepTheWritesBeforeASyncOfTheWholeFileSystem(String command, boolean usesSandbox) throws Exception {
        if (usesSandbox) {
            openSandbox("{}");
        }
        mountDisk();
        assertThat(runScript("printf kept >$DATA/file; " + command + " && echo synced; printf lost >>$DATA/file"))
                .isEqualTo("synced\n");
        // The start of a process is no sync.
        runScript("true");

        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(4, 0));

        assertThat(runScript("cat $DATA/file")).isEqualTo("kept");
        assertThat(failure).isNotDone();
    }

    @Test
    void shouldUndoTheChangesOfNamesSinceTheLastSync() throws Exception {
        String listing =
                "cd $DATA; find . -mindepth 1 -printf '%p %y %n\\n' | sort; grep -r . | sort; cat new moved/file";
        mountDisk();
        runScript("""
                cd $DATA; mkdir -p renamed removed/empty
                for name in deleted replaced temporary renamed/file; do echo $name >$name; sync $name; done
                """);
        String expected = runScript(listing);
        assertThat(runScript("""
                cd $DATA; rm deleted; mv temporary replaced; mv renamed moved; rm -r removed
                mkdir deleted; ln moved/file deleted/link; echo text >new; cat new moved/file
                """)).isEqualTo("text\nrenamed/file\n");

        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(5, 9));

        assertThat(runScript(listing)).isEqualTo(expected).contains("replaced:replaced", "temporary:temporary");
        assertThat(runScript("cd $DATA; touch removed/empty/file && echo usable"))
                .isEqualTo("usable\n");
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"true, temporary", "sync ., final", "sync final, final", "sync other, final", "sync -f ., final"})
    void shouldKeepARenameOnlyIfASyncFollowsIt(String command, String expectedName) throws Exception {
        mountDisk();
        runScript("cd $DATA; touch other; printf text >temporary; sync temporary; mv temporary final; " + command);

        assertThat(disks.dropUnsyncedWrites(NODE)).isPresent();

        assertThat(runScript("cd $DATA; grep -r .")).isEqualTo(expectedName + ":text\n");
    }

    @Test
    void shouldStartAProcessAsWithoutAVolatileDisk() throws Exception {
        // The high digits are the signals that glibc reserves.
        String script =
                "env | grep -v ^EFFECTCERT_PROCESS_GROUP= | sort; pwd; ls /proc/self/fd; grep -E 'Sig(Blk|Ign)' /proc/self/status | cut -c1-8,18-";
        String expected = runScript(script);
        mountDisk();

        assertThat(runScript(script)).isEqualTo(expected).contains("two  words", "SigBlk");
    }

    @Test
    void shouldBehaveLikeTheRealFileSystem() throws Exception {
        String script = """
                exec 2>&1; cd $DATA; umask 027
                mkdir -p a/b c; echo one >a/file; ln a/file c/link; ln -s ../a/file c/symbolic; mkfifo c/pipe
                perl -MIO::Socket::UNIX -e '$s = IO::Socket::UNIX->new(Local => "c/socket", Listen => 1);
                  print IO::Socket::UNIX->new(Peer => "c/socket") ? "connected\\n" : "$!\\n"'
                echo two >>c/symbolic; chmod 600 c/link; touch -d @86400 a/file; fallocate -l 9000 allocated
                yes | head -c 20000 >cleared; fallocate -z -o 15000 -l 9000 cleared; fallocate -p -o 100 -l 9000 cleared; cksum cleared
                mkdir left; echo four >left/file; echo five >right
                python3 -c 'import ctypes; print(ctypes.CDLL(None).renameat2(-100, b"left", -100, b"right", 2))'; cat left right/file
                rmdir a; mv -T c a; mv a/b c/d; echo three >new; mv new a/file; mv -n allocated a/file
                exec 3<a/file; rm a/file; cat <&3
                flock allocated flock --nonblock allocated true || echo locked
                mkdir many; touch many/{1..700}; ls many | wc -l; rm -r many
                touch $(printf %0256d 0) 2>/dev/null || echo too long
                head -c 1M /dev/urandom | tee large /tmp/large >/dev/null; cmp large /tmp/large
                cat c/link; stat -c '%h %Y' c/link
                find . -mindepth 1 -printf '%p %y %m %u\\n' -type f -printf '%p %s\\n' | sort
                rm -r *
                """;
        String expected = runScript(script);
        mountDisk();

        assertThat(runScript(script)).isEqualTo(expected).contains("connected", "700", "1 86400");
        disks.syncWrites();
        await().untilAsserted(() -> assertThat(root.resolve("backing")).isEmptyDirectory());
    }

    @Test
    void shouldHoldASyncUntilItsReleaseOrTheCrash() throws Exception {
        mountDisk();
        disks.holdSyncs(NODE);
        ProcessGroup released = startScript("printf kept >$DATA/file; sync $DATA/file");
        await().until(() -> disks.hasHeldSync(NODE));
        assertThat(released.isAlive()).isTrue();
        disks.releaseSyncs(NODE);
        assertThat(released.onExit().get()).isZero();

        disks.holdSyncs(NODE);
        ProcessGroup crashed = startScript("printf lost >>$DATA/file; sync $DATA/file");
        await().until(() -> disks.hasHeldSync(NODE));
        assertThat(crashed.kill()).isTrue();

        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(4, 0));
        assertThat(runScript("sync $DATA/file; cat $DATA/file")).isEqualTo("kept");
    }

    /** On ext4 a slow sync blocks only its own thread. */
    @ParameterizedTest
    @CsvSource({
        "os.fdatasync(file), false",
        "os.fsync(file), true",
        "'libc.msync(ctypes.byref(ctypes.c_char.from_buffer(mapping)), 1, 4)', false",
        "os.fsync(directory), false",
        "'os.pwritev(file, [b\"a\"], 0, os.RWF_DSYNC)', false"
    })
    void shouldLetOtherThreadsWriteDuringAHeldSync(String syncStatement, boolean usesSandbox) throws Exception {
        if (usesSandbox) {
            openSandbox("{}");
        }
        mountDisk();
        runScript("printf a >$DATA/file; sync $DATA/file");
        disks.holdSyncs(NODE);
        ProcessGroup store = startScript("""
                cd $DATA; exec python3 -c '
                import ctypes, mmap, os, threading, time
                libc = ctypes.CDLL(None)
                file, directory = os.open("file", os.O_RDWR), os.open(".", os.O_RDONLY)
                mapping = mmap.mmap(file, 1)
                def sync_file():
                    %s
                    os.mkdir("returned")
                threading.Thread(target=sync_file).start()
                while not os.path.exists("held"):
                    time.sleep(0.01)
                os.pwrite(file, b"b", 1)
                os.mkdir("written")
                time.sleep(600)'
                """.formatted(syncStatement));
        await().until(() -> disks.hasHeldSync(NODE));
        runScript("mkdir $DATA/held; until [ -d $DATA/written ]; do sleep 0.01; done");
        assertThat(runScript("ls $DATA; cat $DATA/file")).isEqualTo("file\nheld\nwritten\nab");

        assertThat(store.kill()).isTrue();

        assertThat(disks.dropUnsyncedWrites(NODE)).isPresent();
        assertThat(runScript("ls $DATA; cat $DATA/file")).isEqualTo("file\na");
        assertThat(failure).isNotDone();
    }

    @Test
    void shouldHoldAnAioSyncAndLetItsProcessBeKilled() throws Exception {
        assumeTrue(System.getProperty("os.arch").equals("amd64"), "the script has the system calls of x86-64");
        mountDisk();
        runScript("printf kept >$DATA/file; sync $DATA/file");
        disks.holdSyncs(NODE);
        // It calls io_setup, and io_submit with IOCB_CMD_FDSYNC.
        ProcessGroup store = startScript("""
                exec python3 -c '
                import ctypes, os, struct, time
                file = os.open(os.environ["DATA"] + "/file", os.O_WRONLY | os.O_APPEND)
                os.write(file, b"lost")
                libc, context = ctypes.CDLL(None), ctypes.c_ulong()
                request = ctypes.c_char_p(struct.pack("16xHxxI40x", 3, file))
                assert libc.syscall(206, 1, ctypes.byref(context)) == 0
                assert libc.syscall(209, context, ctypes.c_long(1), ctypes.byref(request)) == 1
                time.sleep(600)'
                """);
        await().until(() -> disks.hasHeldSync(NODE));

        assertThat(store.kill()).isTrue();

        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(4, 0));
        assertThat(failure).isNotDone();
    }

    @Test
    void shouldKeepWritesToAMappingFromBeforeTheExperiment() throws Exception {
        mountDisk();
        ProcessGroup store = startScript("""
                cd $DATA; printf a >file; exec python3 -c '
                import mmap, os, time
                mapping = mmap.mmap(os.open("file", os.O_RDWR), 1)
                mapping[0] = ord("b")
                os.mkdir("written")
                time.sleep(600)'
                """);
        runScript("until [ -d $DATA/written ]; do sleep 0.01; done");

        disks.syncWrites();

        assertThat(store.kill()).isTrue();
        assertThat(disks.dropUnsyncedWrites(NODE)).hasValue(new DiskLoss(0, 0));
        assertThat(runScript("cat $DATA/file")).isEqualTo("b");
    }

    /** The control of the control: another mount covers the volatile one, so the planted write survives. */
    @Test
    void shouldNotConfirmALossThatMissedTheDataDirectory() throws Exception {
        mountDisk();
        disks.ensureMounted("cover", getNamespace(NODE), root.resolve("data/process"), root.resolve("cover"));

        assertThat(disks.dropUnsyncedWrites(NODE)).isEmpty();
    }

    @Test
    void shouldReportTheExitOfTheServerAndBlockNoProcess() throws Exception {
        mountDisk();
        assertThat(Path.of("/proc/self/mountinfo")).content().doesNotContain(root.toString());

        ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains("-Xmx1024m"))
                .forEach(ProcessHandle::destroyForcibly);

        assertThat(failure.get()).hasMessageContaining("the disk server has exited");
        assertThat(runScript("touch $DATA/file || echo failed")).isEqualTo("failed\n");
    }

    private void mountDisk() throws Exception {
        // The first start creates the mount namespace.
        runScript("true");
        disks.ensureMounted(NODE, getNamespace(NODE), root.resolve("data/process"), root.resolve("backing"));
        isMounted = true;
    }

    @Override
    ProcessGroup startProcess(ProcessSpec spec) throws IOException {
        return isMounted ? disks.startProcess(NODE, spec) : super.startProcess(spec);
    }
}
