import com.sun.source.tree.AnnotationTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.ImportTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.ModifiersTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import javax.lang.model.util.Types;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * Has javac say what some sources use. Its arguments are a file with the class path and one that lists the sources. It prints:
 *
 * <pre>
 * uses FILE CLASS           the file's code uses that top-level class
 * names FILE CLASS          and by its simple name
 * needs FILE PLACE          it uses the declaration there, which is not public
 * overrides PLACE PLACE     the first method overrides the second, which is not public
 * with PLACE PLACE          if the first becomes public, so must the second
 * </pre>
 *
 * A place is FILE:OFFSET, where the word "public" would go.
 */
public final class Uses extends TreePathScanner<Void, Void> {
    private static final Pattern GAP = Pattern.compile("(\\s|//[^\n]*)*");

    private final Trees trees;
    private final Elements elements;
    private final Types types;
    private final Map<Element, String> places = new HashMap<>();
    private final Map<JavaFileObject, String> texts = new HashMap<>();
    private final Set<String> facts = new TreeSet<>();
    private final Set<Element> seen = new HashSet<>();
    private String file = "";

    private Uses(JavacTask task) {
        trees = Trees.instance(task);
        elements = task.getElements();
        types = task.getTypes();
    }

    public static void main(String[] arguments) throws IOException {
        var compiler = ToolProvider.getSystemJavaCompiler();
        var problems = new DiagnosticCollector<JavaFileObject>();
        StandardJavaFileManager files = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8);
        List<String> options = List.of("-proc:none", "-nowarn", "-cp", Files.readString(Path.of(arguments[0])));
        var sources = files.getJavaFileObjectsFromStrings(Files.readAllLines(Path.of(arguments[1])));
        JavacTask task = (JavacTask) compiler.getTask(null, files, problems, options, null, sources);
        Iterable<? extends CompilationUnitTree> units = task.parse();
        task.analyze();
        var errors = problems.getDiagnostics().stream().filter(it -> it.getKind() == Diagnostic.Kind.ERROR).toList();
        if (!errors.isEmpty()) {
            errors.forEach(System.err::println);
            System.exit(1);
        }
        Uses uses = new Uses(task);
        for (CompilationUnitTree unit : units) {
            uses.file = unit.getSourceFile().getName();
            uses.seen.clear();
            uses.scan(new TreePath(unit), null);
        }
        System.out.println(String.join("\n", uses.facts));
    }

    @Override
    public Void scan(Tree tree, Void unused) {
        // An import that only the Javadoc needs is no use.
        if (tree == null || (tree instanceof ImportTree line && !line.isStatic())) {
            return null;
        }
        TreePath path = new TreePath(getCurrentPath(), tree);
        Element element = trees.getElement(path);
        if (tree instanceof ExpressionTree) {
            use(element);
            use(trees.getTypeMirror(path));
        }
        if (tree instanceof IdentifierTree && element instanceof TypeElement type && topOf(type) == type) {
            facts.add("names " + file + " " + type.getQualifiedName());
        }
        if (tree instanceof MethodTree && element instanceof ExecutableElement method) {
            declared(method, (TypeElement) method.getEnclosingElement());
        }
        return super.scan(tree, unused);
    }

    private void declared(ExecutableElement method, TypeElement owner) {
        if (method.getKind() == ElementKind.METHOD) {
            findOverridden(method, owner.getSuperclass());
        } else if (owner.getKind() == ElementKind.RECORD && isCanonical(method, owner)) {
            if (!placeOf(owner).isEmpty() && !placeOf(method).isEmpty()) {
                facts.add("with " + placeOf(owner) + " " + placeOf(method));
            }
        }
    }

    private boolean isCanonical(ExecutableElement constructor, TypeElement record) {
        return constructor.getParameters().stream().map(it -> it.asType().toString()).toList()
                .equals(record.getRecordComponents().stream().map(it -> it.asType().toString()).toList());
    }

    private void findOverridden(ExecutableElement method, TypeMirror ancestor) {
        if (types.asElement(ancestor) instanceof TypeElement type) {
            for (ExecutableElement other : ElementFilter.methodsIn(type.getEnclosedElements())) {
                if (elements.overrides(method, other, (TypeElement) method.getEnclosingElement())
                        && !placeOf(other).isEmpty()) {
                    facts.add("overrides " + (placeOf(method).isEmpty() ? file + ":-1" : placeOf(method)) + " " + placeOf(other));
                }
            }
            findOverridden(method, type.getSuperclass());
        }
    }

    private void use(TypeMirror type) {
        if (type instanceof DeclaredType declared) {
            use(declared.asElement());
            declared.getTypeArguments().forEach(this::use);
        } else if (type instanceof ArrayType array) {
            use(array.getComponentType());
        }
    }

    private void use(Element element) {
        boolean isMember = element != null && element.getEnclosingElement() instanceof TypeElement;
        if (!(isMember || element instanceof TypeElement) || element.getKind() == ElementKind.TYPE_PARAMETER || !seen.add(element)) {
            return;
        }
        TypeElement top = topOf(element);
        if (top != null && top.getQualifiedName().toString().matches("(?!java\\.).*\\..*")) {
            facts.add("uses " + file + " " + top.getQualifiedName());
            if (top.getQualifiedName().toString().startsWith("io.fedcat.") && !placeOf(element).isEmpty() && !isInherited(element)) {
                facts.add("needs " + file + " " + placeOf(element));
            }
        }
        if (isMember && element instanceof TypeElement) {
            use(element.getEnclosingElement());
        }
    }

    private boolean isInherited(Element member) {
        if (member.getModifiers().contains(Modifier.PROTECTED)) {
            for (TreePath path = getCurrentPath(); path != null; path = path.getParentPath()) {
                if (path.getLeaf() instanceof ClassTree
                        && types.isSubtype(trees.getElement(path).asType(), types.erasure(member.getEnclosingElement().asType()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static TypeElement topOf(Element element) {
        TypeElement top = null;
        for (Element outer = element; outer != null; outer = outer.getEnclosingElement()) {
            top = outer instanceof TypeElement type ? type : top;
        }
        return top;
    }

    /** Empty for what is public, private, implicit or not among the sources. */
    private String placeOf(Element element) {
        return places.computeIfAbsent(element, this::findPlace);
    }

    private String findPlace(Element element) {
        boolean settled = element.getModifiers().contains(Modifier.PUBLIC) || element.getModifiers().contains(Modifier.PRIVATE);
        TreePath path = settled ? null : trees.getPath(element);
        if (path == null || trees.getSourcePositions().getEndPosition(path.getCompilationUnit(), path.getLeaf()) < 0) {
            return "";
        }
        CompilationUnitTree unit = path.getCompilationUnit();
        Tree tree = path.getLeaf();
        ModifiersTree modifiers = tree instanceof ClassTree type ? type.getModifiers()
                : tree instanceof MethodTree method ? method.getModifiers() : ((VariableTree) tree).getModifiers();
        String text = texts.computeIfAbsent(unit.getSourceFile(), Uses::read);
        int at = (int) trees.getSourcePositions().getStartPosition(unit, tree);
        for (AnnotationTree annotation : modifiers.getAnnotations()) {
            if (trees.getSourcePositions().getStartPosition(unit, annotation) == at && !annotation.toString().endsWith("Nullable")) {
                Matcher gap = GAP.matcher(text).region((int) trees.getSourcePositions().getEndPosition(unit, annotation), text.length());
                gap.lookingAt();
                at = gap.end();
            }
        }
        return unit.getSourceFile().getName() + ":" + text.codePointCount(0, at);
    }

    private static String read(JavaFileObject source) {
        try {
            return source.getCharContent(true).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
