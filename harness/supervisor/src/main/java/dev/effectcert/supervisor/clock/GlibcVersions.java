package dev.effectcert.supervisor.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lets a library of this machine load in an image with an older glibc. Versions 2.32 and 2.34 moved the functions of libpthread,
 * libdl and librt into libc, and gave them new symbol versions without changing them. The offsets are those of ELF64 in elf.h.
 */
final class GlibcVersions {
    /** An older glibc has the moved functions in these, and a newer one has them as empty libraries. */
    static final String SPLIT_LIBRARIES = "libpthread.so.0:libdl.so.2:librt.so.1";

    private static final Set<String> MERGE_VERSIONS = Set.of("GLIBC_2.32", "GLIBC_2.34");
    private static final int SHT_GNU_VERNEED = 0x6FFFFFFE;
    private static final int SHT_GNU_VERSYM = 0x6FFFFFFF;
    private static final short UNVERSIONED = 1;

    private final ByteBuffer file;

    private record Section(int type, int offset, int size, int link, int entryCount) {}

    private GlibcVersions(byte[] library) {
        file = ByteBuffer.wrap(library).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Changes {@code library} so that it accepts any version of the moved functions. */
    static void removeMergeVersions(byte[] library) {
        new GlibcVersions(library).editRequirements();
    }

    private void editRequirements() {
        List<Section> sections = IntStream.range(0, file.getShort(60))
                .map(index -> (int) file.getLong(40) + index * file.getShort(58))
                .mapToObj(header -> new Section(
                        file.getInt(header + 4),
                        (int) file.getLong(header + 24),
                        (int) file.getLong(header + 32),
                        file.getInt(header + 40),
                        file.getInt(header + 44)))
                .toList();
        for (Section requirements : selectSections(sections, SHT_GNU_VERNEED)) {
            int namesOffset = sections.get(requirements.link()).offset();
            for (int dependency : listChain(requirements.offset(), requirements.entryCount())) {
                List<Integer> versions =
                        listChain(dependency + file.getInt(dependency + 8), file.getShort(dependency + 2));
                List<Integer> removed = versions.stream()
                        .filter(version -> MERGE_VERSIONS.contains(readName(namesOffset + file.getInt(version + 8))))
                        .toList();
                versions.stream()
                        .filter(version -> !removed.contains(version))
                        .findFirst()
                        .ifPresent(kept -> removed.forEach(version -> replaceVersion(version, kept, sections)));
            }
        }
    }

    /** The entry stays, with the hash and the name of {@code kept}, and no symbol refers to it any more. */
    private void replaceVersion(int version, int kept, List<Section> sections) {
        file.putInt(version, file.getInt(kept)).putInt(version + 8, file.getInt(kept + 8));
        for (Section symbols : selectSections(sections, SHT_GNU_VERSYM)) {
            for (int offset = symbols.offset(); offset < symbols.offset() + symbols.size(); offset += Short.BYTES) {
                if (file.getShort(offset) == file.getShort(version + 6)) {
                    file.putShort(offset, UNVERSIONED);
                }
            }
        }
    }

    /** Returns the offsets of {@code count} entries, each of which ends with the distance to the next. */
    private List<Integer> listChain(int first, int count) {
        List<Integer> offsets = new ArrayList<>();
        for (int offset = first; offsets.size() < count; offset += file.getInt(offset + 12)) {
            offsets.add(offset);
        }
        return offsets;
    }

    private String readName(int offset) {
        int length = 0;
        while (file.get(offset + length) != 0) {
            length++;
        }
        return new String(file.array(), offset, length, StandardCharsets.US_ASCII);
    }

    private static List<Section> selectSections(List<Section> sections, int type) {
        return sections.stream().filter(section -> section.type() == type).toList();
    }
}
