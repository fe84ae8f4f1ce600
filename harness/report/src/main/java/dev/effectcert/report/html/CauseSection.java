package dev.effectcert.report.html;

import dev.effectcert.report.text.LikelyCause;
import dev.effectcert.verdict.Cause;
import dev.effectcert.verdict.Reason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The findings of one cause, and those of its {@code consequences}. */
public record CauseSection(Cause cause, List<FindingView> findings, List<FindingView> consequences) {
    /** The findings that share a likely cause, or that have none. */
    public record Group(@Nullable LikelyCause likelyCause, List<FindingView> findings) {
        public String formatIds() {
            return findings.stream().map(view -> view.getFinding().id()).collect(Collectors.joining(", "));
        }
    }

    /** Selects the findings of {@code cause} from {@code views}. */
    static CauseSection create(Cause cause, List<FindingView> views) {
        return new CauseSection(
                cause, selectViews(views, List.of(cause.reason())), selectViews(views, cause.consequences()));
    }

    public boolean hasReason(Reason reason) {
        return cause.reason() == reason || cause.consequences().contains(reason);
    }

    public List<Group> groupFindings() {
        return findings.stream()
                .collect(Collectors.groupingBy(
                        view -> Optional.ofNullable(view.history().cause()), LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> new Group(group.getKey().orElse(null), group.getValue()))
                .toList();
    }

    private static List<FindingView> selectViews(List<FindingView> views, List<Reason> reasons) {
        return views.stream()
                .filter(view -> reasons.contains(view.getFinding().reason()))
                .toList();
    }
}
