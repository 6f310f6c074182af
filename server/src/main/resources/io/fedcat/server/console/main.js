// Chooses the page from the address, reads what it needs every second, and draws it.
import {credential, getIfAllowed} from './api.js';
import {clusterPage, health} from './cluster.js';
import {html, patch} from './dom.js';
import {note, panel} from './parts.js';
import {tablePage} from './table.js';

const REFRESH_MS = 1000;

/** One stay on one page. Replies that come after it has ended change nothing that is shown. */
let visit;

function open() {
  clearTimeout(visit?.timer);
  const address = new URLSearchParams(location.hash.slice(1));
  const page = address.has('table') ? tablePage(address.get('table')) : clusterPage(address);
  visit = {page, nodes: visit?.nodes};
  document.title = `${page.title} · fedcat`;
  refresh(visit);
}

async function refresh(own) {
  if (!document.hidden) {
    // The nodes are asked for apart, because they can be told without a majority.
    const [nodes, data] = await Promise.allSettled([getIfAllowed('nodes'), own.page.load(own.data)]);
    own.nodes = nodes.value?.nodes;
    own.error = data.reason;
    own.data = data.value ?? (data.reason.status < 500 ? null : own.data);
  }
  if (own !== visit) return;
  draw();
  if (own.error?.status !== 401) own.timer = setTimeout(refresh, REFRESH_MS, own);
}

function draw() {
  const {page, nodes, data, error, pointer} = visit;
  const content = error?.status === 401 ? signIn(error) : [
    html('div', {role: 'alert'}, error && html('p.problem', {}, explain(error), data && ' What follows is the last that was read.')),
    page.view(data, nodes, pointer),
  ];
  patch(document.getElementById('page'), html('div', {id: 'page'}, topBar(nodes, error), html('main', {}, content)));
}

function explain({status, message}) {
  if (!status) return 'This node does not answer. Try the console of another.';
  return status === 503 ? `This node cannot serve: ${message}.` : `The catalog says: ${message}.`;
}

const topBar = (nodes, error) =>
  html('nav', {},
    html('a.brand', {href: '#'}, html('img', {src: 'console/icon.svg', alt: ''}), 'fedcat'),
    html('span.cluster', {}, nodes?.find(node => node.status).status.cluster),
    health(nodes, error),
    credential.get() && html('form', {name: 'sign-out'}, html('button', {}, 'Sign out')));

const signIn = error =>
  panel('Sign in', null,
    note(credential.get() ? `The catalog says: ${error.message}.` : 'This catalog answers only to a credential.'),
    html('form', {name: 'sign-in'},
      html('input', {name: 'credential', type: 'password', required: '', pattern: ' *[!-~]+ *', 'aria-label': 'Credential'}),
      html('button', {}, 'Sign in')));

const FORMS = {
  'sign-in': fields => credential.set(fields.get('credential').trim()),
  'sign-out': credential.forget,
  find: fields => history.pushState(null, '', `#${new URLSearchParams(fields)}`),
};

addEventListener('submit', event => {
  event.preventDefault();
  FORMS[event.target.name](new FormData(event.target));
  open();
});

addEventListener('pointermove', event => {
  const picture = event.target.closest?.('[data-source]');
  if (!picture && !visit.pointer) return;
  const box = picture?.getBoundingClientRect();
  visit.pointer = picture && {source: picture.dataset.source, across: (event.clientX - box.left) / box.width};
  draw();
});

addEventListener('hashchange', open);
open();
