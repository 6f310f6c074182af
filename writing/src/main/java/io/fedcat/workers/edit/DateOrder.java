package io.fedcat.workers.edit;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What comes first in a date such as {@code 03/04/2026}. */
public enum DateOrder {
    /** Only a date that has one meaning is read. */
    UNKNOWN,
    DMY,
    MDY;

    private static final String TIME = "(?<time>(?:[ T].*)?)";
    private static final String NAME = "(?<month>\\p{Alpha}{3,9})\\.?";
    private static final Pattern NUMBERS =
            Pattern.compile("(?<first>\\d\\d?)([/.-])(?<second>\\d\\d?)\\2(?<year>\\d{4})" + TIME);
    private static final List<Pattern> CLEAR = Stream.of(
                    "(?<year>\\d{4})([/.])(?<month>\\d\\d?)\\2(?<day>\\d\\d?)",
                    "(?<day>\\d\\d?)[ /-]" + NAME + "[ /-](?<year>\\d{4})", NAME + " (?<day>\\d\\d?),? (?<year>\\d{4})")
            .map(date -> Pattern.compile(date + TIME))
            .toList();

    /** The text with its date as in {@code 2026-03-14}, or as it is if it begins with no date that has one meaning. */
    public String toIso(String text) {
        if (text.length() > 4 && text.charAt(4) == '-' && text.indexOf('-') == 4) {
            return text;
        }
        for (Pattern form : CLEAR) {
            Matcher date = form.matcher(text);
            if (date.matches()) {
                return iso(date, monthOf(date.group("month")), Integer.parseInt(date.group("day")));
            }
        }
        Matcher date = NUMBERS.matcher(text);
        if (!date.matches() || (this == UNKNOWN && hasTwoMeanings(text))) {
            return text;
        }
        int first = Integer.parseInt(date.group("first"));
        int second = Integer.parseInt(date.group("second"));
        return this == DMY || (this == UNKNOWN && first > second) ? iso(date, second, first) : iso(date, first, second);
    }

    static boolean hasTwoMeanings(String text) {
        Matcher date = NUMBERS.matcher(text);
        if (!date.matches()) {
            return false;
        }
        int first = Integer.parseInt(date.group("first"));
        int second = Integer.parseInt(date.group("second"));
        return first != second && Math.max(first, second) <= Month.DECEMBER.getValue();
    }

    private static String iso(Matcher date, int month, int day) {
        try {
            return LocalDate.of(Integer.parseInt(date.group("year")), month, day) + date.group("time");
        } catch (DateTimeException leftToBeRefused) {
            return date.group();
        }
    }

    /** It is 0 for a word that names no month in English. */
    private static int monthOf(String text) {
        String word = text.toUpperCase(Locale.ROOT);
        return Character.isDigit(text.charAt(0))
                ? Integer.parseInt(text)
                : Stream.of(Month.values())
                        .filter(month -> month.name().startsWith(word))
                        .mapToInt(Month::getValue)
                        .sum();
    }
}
