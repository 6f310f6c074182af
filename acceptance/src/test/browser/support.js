// A real cluster, and a real browser to look at it with.
import assert from 'node:assert/strict';
import {execFileSync} from 'node:child_process';
import {mkdtempSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {fileURLToPath} from 'node:url';
import {chromium} from 'playwright-core';

const ROOT = fileURLToPath(new URL('../../../..', import.meta.url));
const PATIENCE_MS = 90_000;

const run = (command, words, env) => execFileSync(command, words, {encoding: 'utf8', cwd: ROOT, env}).trim();

export class Cluster {
  dir = mkdtempSync(join(tmpdir(), 'fedcat-browser-'));
  #requests = 0;
  #environment;

  constructor(...options) {
    const exports = this.fedcat('cluster', 'up', '--dir', this.dir, ...options).matchAll(/^export (\w+)='?(.*?)'?$/gm);
    this.#environment = {...process.env, ...Object.fromEntries([...exports].map(([, name, value]) => [name, value]))};
    this.nodes = JSON.parse(this.fedcat('cluster', 'status', '--dir', this.dir, '--json')).nodes;
    this.url = this.nodes[0].url;
  }

  /** Runs the command as this cluster's operator. */
  fedcat(...words) {
    return run(join(ROOT, 'bin/fedcat'), words, this.#environment);
  }

  /** The outcome, once there is one. A string that begins with # is sent as a number, for those too large for JavaScript. */
  async submit(path, request) {
    const body = JSON.stringify(request).replace(/"#(\d+)"/g, '$1');
    const headers = {'idempotency-key': `0-browser-${++this.#requests}`};
    for (const deadline = Date.now() + PATIENCE_MS; ;) {
      const response = await fetch(`${this.url}/v1/${path}`, {method: 'POST', headers, body});
      const outcome = await response.json();
      if (response.status !== 503 || Date.now() > deadline) return outcome;
    }
  }

  async save(path, request) {
    const outcome = await this.submit(path, request);
    assert.equal(outcome.outcome, 'saved', outcome.message);
    return outcome.receipt;
  }

  close() {
    this.fedcat('cluster', 'down', '--dir', this.dir);
    rmSync(this.dir, {recursive: true});
  }
}

/** CHROMIUM names the browser, if it is not `chromium` on the path. */
export const launchBrowser = () =>
  chromium.launch({executablePath: process.env.CHROMIUM ?? run('which', ['chromium']), args: ['--disable-quic']});

/** A page that fails the test if a script throws, the policy is broken, or anything is asked of another origin. */
export async function visit(test, browser, url, options = {}) {
  const page = await browser.newPage({viewport: {width: 1320, height: 900}, ...options});
  page.setDefaultTimeout(PATIENCE_MS);
  const wrongs = [];
  page.on('pageerror', error => wrongs.push(error.stack));
  page.on('console', message => /Content Security Policy|Trusted/.test(message.text()) && wrongs.push(message.text()));
  page.on('request', request => new URL(request.url()).origin === new URL(url).origin || wrongs.push(request.url()));
  test.after(async () => {
    await page.screenshot({path: join(ROOT, 'acceptance/target/screenshots', `${test.name.replace(/\W+/g, '-')}.png`), fullPage: true});
    await page.close();
    assert.deepEqual(wrongs, []);
  });
  await page.goto(url);
  return page;
}

/** Waits until a panel shows all these texts. */
export async function shows(page, panel, ...texts) {
  for (const text of texts) await page.getByRole('region', {name: panel, exact: true}).filter({hasText: text}).waitFor();
}
