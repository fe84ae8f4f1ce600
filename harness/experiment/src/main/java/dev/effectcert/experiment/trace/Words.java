package dev.effectcert.experiment.trace;

import java.util.HashSet;
import java.util.Set;

/** Finds the words of a message. It runs on the proxy's event loop, where a regular expression took a quarter of the time. */
final class Words {
    private static final int MIN_LENGTH = 4;

    private Words() {}

    /** Returns each whole run of ASCII letters, digits, underscores and hyphens that has no digit. Ids and binary numbers rarely contain one. */
    static Set<String> collectWords(String content) {
        Set<String> words = new HashSet<>();
        int startIndex = 0;
        boolean hasDigit = false;
        for (int index = 0; index <= content.length(); index++) {
            char character = index < content.length() ? content.charAt(index) : ' ';
            if (character >= '0' && character <= '9') {
                hasDigit = true;
            } else if (!isWordCharacter(character)) {
                if (!hasDigit && index - startIndex >= MIN_LENGTH) {
                    words.add(content.substring(startIndex, index));
                }
                startIndex = index + 1;
                hasDigit = false;
            }
        }
        return words;
    }

    private static boolean isWordCharacter(char character) {
        return (character >= 'a' && character <= 'z')
                || (character >= 'A' && character <= 'Z')
                || character == '_'
                || character == '-';
    }
}
