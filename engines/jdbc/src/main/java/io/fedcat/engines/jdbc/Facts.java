package io.fedcat.engines.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.RowIdLifetime;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The answers of {@link DatabaseMetaData} that are the same for every server, by the names of its methods. */
final class Facts {
    /** Any other question that takes a yes or a no gets a no. */
    private static final Set<String> TRUE = Set.of(
            "allTablesAreSelectable",
            "nullPlusNonNullIsNull",
            "nullsAreSortedAtEnd",
            "supportsANSI92EntryLevelSQL",
            "supportsBatchUpdates",
            "supportsColumnAliasing",
            "supportsCorrelatedSubqueries",
            "supportsExpressionsInOrderBy",
            "supportsFullOuterJoins",
            "supportsGroupBy",
            "supportsGroupByBeyondSelect",
            "supportsGroupByUnrelated",
            "supportsLikeEscapeClause",
            "supportsLimitedOuterJoins",
            // A table's name keeps its case, and must be written so, with quotes or without.
            "supportsMixedCaseIdentifiers",
            "supportsMixedCaseQuotedIdentifiers",
            // There is no commit that could close them.
            "supportsOpenCursorsAcrossCommit",
            "supportsOpenStatementsAcrossCommit",
            "supportsOrderByUnrelated",
            "supportsOuterJoins",
            "supportsSchemasInDataManipulation",
            "supportsSubqueriesInComparisons",
            "supportsSubqueriesInExists",
            "supportsSubqueriesInIns",
            "supportsSubqueriesInQuantifieds",
            "supportsTableCorrelationNames",
            "supportsUnion",
            "supportsUnionAll");

    /** Any other limit is 0, which means none or unknown. */
    private static final Map<String, Object> VALUES = Map.ofEntries(
            Map.entry("getDefaultTransactionIsolation", Connection.TRANSACTION_NONE),
            Map.entry("getJDBCMajorVersion", 4),
            Map.entry("getJDBCMinorVersion", 2),
            Map.entry("getMaxColumnNameLength", 128),
            Map.entry("getMaxSchemaNameLength", 128),
            Map.entry("getMaxTableNameLength", 128),
            Map.entry("getMaxStatementLength", 128 * 1024),
            Map.entry("getMaxTablesInSelect", 128),
            Map.entry("getMaxLogicalLobSize", 0L),
            Map.entry("getResultSetHoldability", ResultSet.HOLD_CURSORS_OVER_COMMIT),
            Map.entry("getRowIdLifetime", RowIdLifetime.ROWID_UNSUPPORTED),
            Map.entry("getSQLStateType", DatabaseMetaData.sqlStateSQL),
            Map.entry("getCatalogSeparator", "."),
            Map.entry("getCatalogTerm", ""),
            Map.entry("getExtraNameCharacters", ""),
            Map.entry("getIdentifierQuoteString", "\""),
            Map.entry("getProcedureTerm", ""),
            Map.entry("getSchemaTerm", "namespace"),
            Map.entry("getSearchStringEscape", "\\"),
            Map.entry("getSQLKeywords", "ANTI,ASOF,ILIKE,LIMIT,OFFSET,PIVOT,POSITIONAL,QUALIFY,SEMI,SUMMARIZE,UNPIVOT"),
            // These list the functions of JDBC's {fn ...} escapes, which are not translated.
            Map.entry("getNumericFunctions", ""),
            Map.entry("getStringFunctions", ""),
            Map.entry("getSystemFunctions", ""),
            Map.entry("getTimeDateFunctions", ""));

    private Facts() {}

    static Optional<Object> answerTo(Method method) {
        String name = method.getName();
        if (method.getReturnType() == boolean.class) {
            return Optional.of(TRUE.contains(name));
        }
        return Optional.ofNullable(VALUES.getOrDefault(name, name.startsWith("getMax") ? 0 : null));
    }
}
