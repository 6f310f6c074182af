// Each test leaves a screenshot in acceptance/target/screenshots.
import assert from 'node:assert/strict';
import {writeFileSync} from 'node:fs';
import {after, before, test} from 'node:test';
import {Cluster, launchBrowser, shows, visit} from './support.js';

const HOSTILE = `"'><img src=x onerror=alert(1)><script>alert(2)</script></svg><a href="javascript:alert(3)">`;

let cluster;
let browser;

before(async () => {
  browser = await launchBrowser();
  cluster = new Cluster('--replicas', '1');
});

after(async () => {
  cluster?.close();
  await browser?.close();
});

const commit = (author, ...changes) => cluster.save('commits', {author, changes});

const definition = (table, {lanes = 8, location = '/stores'} = {}) => ({
  type: 'create_table',
  table,
  columns: [{name: 'event_id', type: 'long', key: true}, {name: 'weight', type: 'int'}, {name: 'port', type: 'string'}],
  sources: [
    {name: 'log', kind: 'log', location: `${location}/log`, lanes},
    {name: 'files', kind: 'files', location: `${location}/files`},
    {name: 'attached', kind: 'files', location: `${location}/attached`, snapshot: {id: '#9007199254740993', metadata: 'v1.json'}}],
});

async function claim(table, kind, holder, more = {}) {
  return (await cluster.save('claims', {table, source: 'log', kind, holder, ttl_ms: 600_000, ...more})).claim.token;
}

const publish = (table, token, lane, to) => ({type: 'publish', table, source: 'log', token, ranges: [{lane, from: 0, to}]});

const handOff = (table, token, schemaId, lane, to) => ({
  type: 'hand_off', table, source: 'log', token, schema_id: schemaId, ranges: [{lane, from: 0, to}],
  into: {type: 'files', source: 'files', manifest: `t${token}-a.avro`, rows: to},
});

test('the lanes follow a takeover and a hand-off as they happen', async t => {
  const table = 'harbour.events';
  const {version} = await commit('ana', definition(table));
  await commit('publisher', publish(table, await claim(table, 'write', 'publisher'), 2, 1500));
  const stale = await claim(table, 'move', 'mover-1', {lanes: '0-3'});
  const page = await visit(t, browser, cluster.url);
  await page.getByRole('region', {name: 'Tables'}).getByRole('link', {name: table}).click();
  await shows(page, 'Source log', `mover-1 #${stale}`, /[1-9]\d* shand-off lag/);
  await shows(page, 'Source attached', '9007199254740993');

  const token = await claim(table, 'move', 'mover-2', {lanes: '0-3', force: true});
  await commit('mover-2', handOff(table, token, version, 2, 1200));
  await cluster.submit('commits', {author: 'mover-1', changes: [handOff(table, stale, version, 2, 1200)]});

  const lanes = page.getByRole('img', {name: 'The lanes of log'});
  await lanes.hover({position: {x: (2.5 / 8) * (await lanes.boundingBox()).width, y: 30}});
  await shows(page, 'Source log', 'Lane 2 holds [1,200, 1,500)', `move: mover-2, token ${token}`);
  await shows(page, 'Source files', '1,200rows in them');
  await shows(page, 'Claims', /mover-2movelog0-3/);
  await shows(page, 'Refused commits', /mover-1claim_ended/);
  await shows(page, 'Last commits', /mover-2hand off/);
});

test('schema history shows the differences, and pins the horizon', async t => {
  const table = 'harbour.ships';
  const {version} = await commit('ana', definition(table));
  const page = await visit(t, browser, `${cluster.url}/#table=${table}`, {colorScheme: 'dark'});
  await shows(page, 'Schema history', 'ana');

  await cluster.save('pins', {name: 'month-end', version: 0, holder: 'billing', ttl_ms: 600_000});
  await commit('bo', {type: 'alter', table, schema_id: version, edits: [
    {op: 'add', column: 'carrier', type: 'string'}, {op: 'rename', column: 'weight', to: 'kg'},
    {op: 'widen', column: 'kg', type: 'long'}, {op: 'drop', column: 'port'}]});

  await shows(page, 'Schema history', 'bo', '+ carrier string', 'weight int → kg long', '− port string');
  await shows(page, 'Pins', /month-end holds the horizonbilling/);
});

test('hostile names are shown as text', async t => {
  const table = 'harbour.hostile';
  const {version} = await commit(HOSTILE, definition(table, {location: `/${HOSTILE}`}));
  await claim(table, 'move', HOSTILE);
  await commit(HOSTILE, {type: 'alter', table, schema_id: version, edits: [{op: 'remap', column: 'port', source: 'log', field: HOSTILE}]});
  await cluster.submit('commits', {author: HOSTILE, changes: [publish(table, 0, 0, 1)]});
  await cluster.save('pins', {name: HOSTILE, holder: 'h'.repeat(1024), ttl_ms: 600_000});

  const page = await visit(t, browser, `${cluster.url}/#${new URLSearchParams({table: HOSTILE})}`);
  const assertNoMarkup = async () => assert.equal(await page.locator('main :is(img, script, a)').count(), 0);
  await page.getByRole('heading', {name: HOSTILE}).waitFor();
  await page.getByRole('alert').filter({hasText: '<img src=x'}).waitFor();
  await assertNoMarkup();

  await page.goto(`${cluster.url}/#table=${table}`);
  for (const panel of ['Source log', 'Claims', 'Refused commits', 'Last commits', 'Schema history', 'Columns', 'Pins']) {
    await shows(page, panel, HOSTILE);
  }
  await assertNoMarkup();
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), 'no name widens the page');
});

test('the first page shows true rows, and which tables are in trouble and why', async t => {
  const own = new Cluster('--nodes', '1');
  t.after(() => own.close());
  const page = await visit(t, browser, own.url);
  for (const name of ['sound', 'broken']) {
    await own.save('commits', {author: 'ana', changes: [{
      type: 'create_table', table: `harbour.${name}`, columns: [{name: 'id', type: 'long', key: true}],
      sources: [
        {name: 'log', kind: 'log', lanes: 2, location: `${own.dir}/${name}/log`, move: {to: 'files', leave: '0s', every: '1s'}},
        {name: 'files', kind: 'files', location: `${own.dir}/${name}/files`}]}]});
  }
  await shows(page, 'Needs attention', /harbour.soundunattendedNothing publishes 'log'/);

  writeFileSync(`${own.dir}/rows.csv`, ['id', ...Array(1234).keys()].join('\n'));
  for (const name of ['sound', 'broken']) own.fedcat('ingest', `harbour.${name}`, `${own.dir}/rows.csv`);
  writeFileSync(`${own.dir}/broken/files`, 'not a directory');
  own.fedcat('up', '--dir', own.dir);

  await shows(page, 'Tables', /harbour.soundhealthylog 0files 1,234/, /harbour.brokenfailinglog 1,234files 0/);
  await shows(page, 'Needs attention', /harbour.brokenfailingThe mover of 'log'.*Hand-offs are [1-9]\d* s overdue/);
  await page.screenshot({path: new URL('../../../target/screenshots/first-page.png', import.meta.url).pathname});
  await page.getByRole('link', {name: 'harbour.sound'}).click();
  await shows(page, 'Source files', '1,234rows', 'and 0 manifests not yet folded');
  await shows(page, 'Health', 'Run by workers-', 'healthy');
});

test('a name cannot lead out of the files of the console', async () => {
  for (const name of ['..%2F..%2F..%2F..%2Flogback.xml', '..%2Fconsole%2Fmain.js', '%2Fetc%2Fpasswd', 'main.js%00.css']) {
    assert.equal((await fetch(`${cluster.url}/console/${name}`)).status, 404, name);
  }
});

test('tables come in pages, and by namespace', async t => {
  await commit('ana', ...Array.from({length: 60}, (unused, i) => definition(`fleet.t${100 + i}`)));
  const page = await visit(t, browser, cluster.url);
  await page.getByLabel('Namespace').fill('fleet');
  await page.getByRole('button', {name: 'Show'}).click();
  await page.getByRole('link', {name: 'Next page'}).click();
  await shows(page, 'Tables', 'fleet.t159');
  assert.equal(await page.getByRole('region', {name: 'Tables'}).getByRole('link').count(), 10);
});

test('the widest source fits a phone', async t => {
  const table = 'harbour.wide';
  await commit('ana', definition(table, {lanes: 65_536}));
  await commit('publisher', publish(table, await claim(table, 'write', 'publisher'), 65_535, 7));
  const page = await visit(t, browser, `${cluster.url}/#table=${table}`, {viewport: {width: 390, height: 800}});
  await shows(page, 'Source log', '65,536lanes7held');
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
});

test('a secured cluster shows what a credential may read, and nothing without one', async t => {
  const secured = new Cluster('--nodes', '1', '--secured');
  t.after(() => secured.close());
  secured.fedcat('table', 'create', '-f', 'examples/shipment_events.yaml', '--store-dir', secured.dir);
  const secret = secured.fedcat('key', 'create', 'ana');
  secured.fedcat('grant', 'add', 'ana', 'read', 'tidewater');
  const page = await visit(t, browser, secured.url, {ignoreHTTPSErrors: true});
  const signIn = async credential => {
    await page.getByLabel('Credential').fill(credential);
    await page.getByRole('button', {name: 'Sign in'}).click();
  };

  await signIn('wrong');
  await shows(page, 'Sign in', 'The catalog says');
  await signIn(secret);
  await page.getByRole('region', {name: 'Tables'}).getByRole('link', {name: 'tidewater.shipment_events'}).click();
  await shows(page, 'Source log', '256lanes');
  await shows(page, 'Last commits', 'as operator');

  await page.getByRole('button', {name: 'Sign out'}).click();
  await shows(page, 'Sign in', 'only to a credential');
  assert.equal(await page.getByRole('region').count(), 1);
});

test('it tells a lost node, and then a lost majority', async t => {
  const page = await visit(t, browser, cluster.url);
  await page.getByText('4 of 4 nodes serving').waitFor();
  await shows(page, 'Nodes', 'leader', /replica.*\d versions?/);

  process.kill(cluster.nodes[2].pid, 'SIGKILL');
  await page.getByText('3 of 4 nodes serving').waitFor();
  await shows(page, 'Nodes', new RegExp(`${new URL(cluster.nodes[2].url).port}silent`));

  process.kill(cluster.nodes[1].pid, 'SIGKILL');
  await page.getByText('Not serving').waitFor();
  await shows(page, 'Nodes', /silent.*silent/);
  await page.getByRole('alert').filter({hasText: 'the last that was read'}).waitFor();
});
